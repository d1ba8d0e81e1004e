# rules-1: a backtest's calendar windows ignored summer time before 2024

**Found by** the test of counting rules, on the real program.

**How it showed.** For rows of 2023 in Europe/London, the day and the month turned at 01:00, with exit 0.

**Cause.** A calendar stores its zone's offsets from 2024 on, and the first holds for all earlier times. That suits a cluster, which reads only as of recent times. A backtest reads as of any time from 1972.

**Fix.** Once a backtest has read its rows, it has the calendars reach back to the earliest arrival.

| option | why not |
| --- | --- |
| Store every calendar from 1972 | It doubles them in the map, and changes stored features |
| Have every backtest start at 1972 | A window is the longest period, and the id memory follows from it. Singapore's change of 1981 would give today's rows another id memory than the cluster has |

**A trap.** St John's changed its clocks at 00:01 until 2011, which the check for whole quarters of an hour refused. Such a change now matters only if a period starts at it.
Offsets that really aren't whole quarters, such as Kiritimati's before 1979, get an error that names the feature and the year.

**Cost.** None for a cluster.

**Tests.** `backtest.ACalendarFollowsTheSummerTimeOfAnyYear` failed before. `feature.ACalendarCanReachBackBeforeItsStoredYears` compares odd zones with the standard library.
