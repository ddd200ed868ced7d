# `delete --from 20270110` erased everything

**Found by** the independent operator test (model-run).

**Cause.** Any digits were Unix seconds, here August 1970. Reading the parser showed two more cases: `27-01-10T00:00:00Z` was the year 27, and `now-1M`, a month in
Grafana, was a minute.

**Fix.** The shared parser refuses non-zero numbers of up to eight digits, ten digits that also spell a date and hour from 2020 to ten years ahead, `M` as a unit, and years
without four digits.

**Test.** `test_a_time_with_two_readings_is_refused`.

**Cost.** From 2034 on, a few whole Unix seconds must be written with `.0` or in RFC 3339.
