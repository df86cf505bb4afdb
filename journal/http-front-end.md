# The station's HTTP front end

**Problem.** One open console grew a full pump's station from 45 to several hundred MB, 16 concurrent `controllers`
requests took over 5 s, and with 400 consoles a close waited for more than a minute. A 401 had no challenge, and an
HTTP/1.0 client, such as nginx, got chunks. The front end was a `poll` loop with its own request framing, in front of
cpp-httplib, which parsed each request again.

## Causes

The protocol faults came from the front end. The slowness had three other causes, which a new library alone would have kept:

1. **Waiting readers filled the connection table.** A connection that waited for a thread could not be evicted, so a close
   stayed in the listen backlog behind every console's requests.
2. **Each request repeated the same work,** and concurrent ones contended for SQLite's allocation statistics, which take a
   global mutex. `perf` showed 64% of the time in the kernel, mostly in futex wake-ups and task switches.
3. **Each of 48 threads had a malloc arena,** which kept the memory of its largest request.

## Design

Boost.Beast parses and frames (`http_connection`), and `http_listener` keeps the limits and the arrival order. Routes see only
`HttpRequest` and `HttpResponse`. Each kind of request has its own threads. Equal queries that wait share one run, which starts
after the last of them has arrived, so a client still reads its own writes. Waiting queries may take three quarters of the
connections; the rest get 503.

| Option | Result |
| --- | --- |
| Beast | Chosen. Its Asio is in another namespace than the standalone one, and both link into one program. Two files include it, outside the unity batches. |
| The old loop on standalone Asio | Keeps the framing and the second parse, which were the protocol faults. Not built. |
| A cache with a short lifetime | A console would show the table from before its own command. Not built. |
| Sharing without a bound | With a stalled node, a status request would wait for two timeouts of 5 s, and a Prometheus scrape would fail. A run therefore delays the next for at most 2 s. |
| Dispatch in the order of Asio's completions | After a pause of the process, that is not the order of arrival. A command first triggers a read of every socket, and the kernel's receive times decide. |

`TCP_NOTSENT_LOWAT` replaces the write retry of [slow-export-is-aborted.md](bugs/slow-export-is-aborted.md).

## Measurements

A pump with 3,333 controllers in a site list of 40,000. The station, the nodes and the Python client shared three cores of a busy
machine (load 54 to 90 on 32 cores), so the times are upper bounds. The two versions ran alternately, three times each; the table has
the range. A console fetches the table, the lockout answer and the status, then one controller's valve and readings, and pauses for 1.5 s.

| | 0.3.0 | New |
| --- | --- | --- |
| One `controllers` request | 213 to 230 ms | 115 to 167 ms |
| 16 concurrent ones | 4.1 to 4.6 s | 0.18 to 0.35 s |
| Resident memory after 50 polls of one console, from 45 MB | 702 to 730 MB | 68 to 70 MB |
| 400 consoles: peak memory | 863 to 864 MB | 73 to 76 MB |
| 400 consoles: median response | 43 to 49 s | 0.19 to 0.25 s |
| 400 consoles: a close, sent every 0.5 s for 15 s | 80 to 102 s for the first | median 7 to 12 ms, slowest 80 to 236 ms |

No request failed in either version. A close still shares the node's one thread with the readers' calls.

## Wrong guesses

- Fewer threads and a response that is serialized row by row should have bounded the memory. They left 198 MB, because the
  requests of one console rotate through all threads of their lanes. Only the limit on arenas brought it to 66 MB.
- A lower mmap threshold, so that large blocks return to the kernel, left 131 MB and was no faster.
- Sharing hid the mutex from the 16 equal requests. Sixteen different ones still took 4.2 to 4.8 s, and 1.4 to 2.0 s without
  the statistics (three runs each).

**Tests.** `tests/blackbox/station/test_station_http_protocol.py`, `test_station_http_delays.py` and `tests/station/request_queue_test.cpp`.
