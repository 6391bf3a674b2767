// Element construction. Strings always become text nodes, so users' text is never parsed as markup.

const SVG_TAGS = new Set(["svg", "path", "line", "rect", "text"]);

export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...listPresent(children).map((child) => (typeof child === "string" ? escapeDirectionMarks(child) : child)));
  return element;
}

// These characters would reverse the text around them, and so disguise an ID.
export const escapeDirectionMarks = (text) => text.replace(/\p{Bidi_Control}/gu, (mark) => `<U+${mark.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}>`);

const listPresent = (children) => children.flat(Infinity).filter((child) => child || child === 0);

// Replaces the children of parent, but keeps the nodes that still match. Focus,
// selection and a click in progress therefore survive a refresh.
export function updateChildren(parent, ...children) {
  const nodes = [...createElement("div", {}, children).childNodes];
  nodes.forEach((node, index) => {
    const existing = parent.childNodes[index];
    if (!existing) parent.append(node);
    else if (existing.nodeType !== Node.ELEMENT_NODE || !existing.cloneNode().isEqualNode(node.cloneNode())) {
      if (!existing.isEqualNode(node)) existing.replaceWith(node);
    } else updateChildren(existing, [...node.childNodes]);
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

// The page's state is the query string in its fragment, so every view has a link.
export const getRoute = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

export function formatRoute(changes) {
  return `#${new URLSearchParams(Object.entries({ ...getRoute(), ...changes }).filter(([, value]) => value))}`;
}

export const createLink = (changes, text) => createElement("a", { href: formatRoute(changes) }, text);

// Two IDs may differ in any character, so a long one wraps and is never shortened.
export const createIdentifier = (content) => createElement("span", { class: "identifier" }, content);

// A button that asks the question and then calls an API method. app.js handles the click.
export function createCallButton(label, question, method, request) {
  return createElement("button", { "data-call": JSON.stringify({ label, question, method, request }) }, label);
}

export function createFields(fields) {
  const present = Object.entries(fields).filter(([, value]) => value);
  return createElement("dl", {}, present.map(([label, value]) => [createElement("dt", {}, label), createElement("dd", {}, value)]));
}

// columns maps each heading to a function from an item to its content.
export function createTable(columns, items, emptyText) {
  if (items.length === 0) return createElement("p", { class: "empty" }, emptyText);
  const createCell = (content) => createElement("td", typeof content === "string" && content.length > 30 ? { title: escapeDirectionMarks(content) } : {}, content);
  const heading = createElement("tr", {}, Object.keys(columns).map((name) => createElement("th", { scope: "col" }, name)));
  const rows = items.map((item) => createElement("tr", {}, Object.values(columns).map((getContent) => createCell(getContent(item)))));
  return createElement("div", { class: "scroll" }, createElement("table", {}, createElement("thead", {}, heading), createElement("tbody", {}, rows)));
}

export function createHeading(title, ...controls) {
  return createElement("div", { class: "toolbar" }, createElement("h2", {}, title), controls);
}

export const createCard = (heading, ...content) => createElement("section", { class: "card" }, heading, content);
