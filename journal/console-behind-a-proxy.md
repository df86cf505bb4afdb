# The console behind a proxy

**Problem.** Behind nginx with a login, the console's bearer token replaced the browser's Basic credentials, so nginx refused
every command. Without a login it failed too: Debian's `proxy_params` drops the port from `Host`, a bare `proxy_pass` replaces
`Host`, and the station required `Origin` to equal it. Script modules carry an `Origin`, so the page did not even start.

**Token.** It may also travel in `Fieldmesh-Token`. A wrong one there gets 403: a browser takes a 401 for a refusal of its login, as
it did after the original fault, and then fails every poll. A cookie would be sent by other sites' pages, and a parameter would reach
nginx's log.

**Origin.** Behind such a proxy, the station cannot derive its own origin. Only the browser knows it.

| Option | Result |
| --- | --- |
| Compare names and ignore ports | Any page on another port of the host would pass. |
| Trust `X-Forwarded-Host` | The stock settings do not send it. |
| An option that lists origins | The default would stay broken. |
| `Sec-Fetch-Site: same-origin` | Kept, but browsers omit it over plain HTTP to another host. |
| A custom header that repeats `Origin` | Kept for that case. Another origin can send it only after a CORS preflight, which the station never grants. |

The origin's name must still be an allowed host, so DNS rebinding through a proxy that rewrites `Host` sends no command. Such a
proxy does hide the name of a plain `GET`, as it always did; the example passes the name on. A script module can have no custom
header, so for the static files, which hold no data of the farm, an allowed name in `Origin` is enough.

**Test.** `tests/blackbox/station/test_station_proxy.py` runs Chromium through the shipped example and three reduced forms of it.
