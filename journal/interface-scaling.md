# Which interfaces grow with the farm

**Problem.** The benchmarks timed the station with one day of readings, and nothing timed the command line or the authority. `benchmark_interfaces.py` now
compares 52 operations on a farm of 40,000 devices and two years with a tenth of either.

**Finding.** History matters little: only the daemon's start, at 2.5 times, grows clearly faster than its output. The number of devices does, because each command reads the whole site list.

The figures are single runs on a busy machine, so only the large differences count. Times are in milliseconds.

| Change | Operation | Before | After |
| --- | --- | --- | --- |
| simdjson reads the site list, through the same reader function as the authority's file | `valve status 100` | 224 | 59 |
| | The station's start | 210 | 89 |
| The station indexes folded site names at the first search | `GET coverage?site=NAME` | 36 | 3 |
| A block's name is folded once, not for each site | `GET valves?block=NAME` | 64 | 32 |
| SQLite's query planner stability guarantee | `GET controllers` | 302 | 179 |

The last was a surprise. Statements were cached, but `sqlite3Parser` was in the profile: a bound value that might match a partial index makes SQLite compile the
statement again at each binding. Every query that needs a partial index already states its values as literals.

**A wrong guess.** The daemon's start seemed to take 1.9 s and to grow with the history. Most of that was its first sync of the pages that the benchmark had just written.

**Still linear in the devices,** with an output that is not:

| Operation | Time | Cause | Untried fix |
| --- | --- | --- | --- |
| `provision` without a change | 5.0 s | It derives and compares every identity. | |
| `revoke`, `move`, `replace`, `authority status` | 0.4 to 1.9 s | The authority's file is parsed, authenticated and written whole. 0.3 s is the passphrase. | `JsonView` for that file |
| A command that reads the site list | 0.06 s | Half of it is page faults. | An index file, which would be one more file to keep current |
| A block's valves; `lockout` | 0.03 s | They list the pump's controllers to find unlisted ones. | |
