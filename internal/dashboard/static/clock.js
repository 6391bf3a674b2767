// The server's time, since the browser's clock may be wrong.

// A Date header is rounded down to a second, and is older by the time that its response travels.
const RESOLUTION_MS = 1000, MAX_TRANSIT_MS = 1000;
let offsetMs = 0;

export const getServerTime = () => Date.now() + offsetMs;

export function synchronizeClock(dateHeader) {
  const leadMs = getServerTime() - Date.parse(dateHeader);
  if (leadMs < 0 || leadMs > RESOLUTION_MS + MAX_TRANSIT_MS) offsetMs += RESOLUTION_MS - leadMs;
}
