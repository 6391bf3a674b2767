package sandbox

import "testing"

const tcpPrelude = `server = socket.create_server(("127.0.0.1", 0))
left = socket.create_connection(server.getsockname()); right = server.accept()[0]
`

func TestPauseDoesNotShortenAPeek(t *testing.T) {
	const prelude = tcpPrelude + `FLAGS = socket.MSG_PEEK | socket.MSG_WAITALL
def peek_header(): return left.recv(8, FLAGS)
def send_rest(): right.send(b"efgh")
def send_signal(): signal.pthread_kill(threading.main_thread().ident, signal.SIGCHLD)
right.send(b"abcd")
`
	for name, source := range map[string]string{
		"recv":           `check_call(peek_header, b"abcdefgh", send_rest)`,
		"recvmsg":        `check_call(lambda: left.recvmsg(8, 64, FLAGS)[0], b"abcdefgh", send_rest)`,
		"end of data":    `check_call(peek_header, b"abcd", right.close)`,
		"ignored signal": `check_call(peek_header, b"abcdefgh", lambda: (wait_until_blocked(), send_signal(), wait_until_blocked(), send_rest()))`,
		"handled signal": `signal.signal(signal.SIGCHLD, lambda *_: None); check_call(peek_header, b"abcd", send_signal)`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pauseBlockedProgram(t, prelude+source).requireSuccess()
		})
	}
}

func TestThrottledReceiveTimesOutWhileDataArrives(t *testing.T) {
	for name, prelude := range map[string]string{"unix": "flags = 0", "tcp": tcpPrelude + "flags = 0", "peek": tcpPrelude + "flags = socket.MSG_PEEK"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startProgram(t, blockingPrelude+prelude+`
def send_bytes():
    while right.send(b"x"): time.sleep(0.1)
set_timeouts(left, 1); right.send(b"x")
threading.Thread(target=send_bytes, daemon=True).start()
started_at = time.monotonic()
assert len(left.recv(150, flags | socket.MSG_WAITALL)) < 150
assert time.monotonic() - started_at > 0.9`, 1<<30, 1<<20)
			p.stopPeriodically()
			p.requireSuccess()
		})
	}
}
