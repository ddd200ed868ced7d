# What each change gained in density

## Problem

Most changes to the edge had been timed only in groups, or beside other work. Those figures are in
[cpu-cost.md](cpu-cost.md), [batch-size.md](batch-size.md) and [edge-ticks.md](edge-ticks.md).

## Method

```sh
scripts/build.sh && cmake --build build/release --target udp_roofline    # in each checkout
bench/density.py --bin-directory CHECKOUT/build/release/bin --seconds 20 edge-density
```

Each series ran its builds alternately for three rounds, without a warm-up, on an otherwise idle 32-vCPU guest (AMD EPYC).
Each series had a new guest on a shared host, so compare rows only within a series. Every build ran with its own lab.
Series 5 to 9 ran at full length. Handshakes weigh more in 20 s, so the shortened runs give lower densities.

A change is compared with the commit before it, or with a build in which it is disabled:

| Variant | Edit |
|---|---|
| OpenSSL only | `FEEDRELAY_HAS_IPSEC_MB` is not defined |
| No sleep | `RelayHost` does not call `set_batching_interval` |
| No bursts | `may_burst` is false in `LinkSender::get_batch_limit` |
| No prefetching | No `__builtin_prefetch`, in the relay or in the load generator |
| 1 ms interval | `kLongDelayBatchingInterval` is 1 ms instead of 4 ms, for both wake-ups and timer slack |

## Gains

The figures are medians of subscriptions per edge core. The gains overlap, so they do not multiply to the total.

| Change | Series | Without | With | Gain in each round, % | Ranges overlap |
|---|---|---|---|---|---|
| All, from the [baseline](baseline.md) to `1462b34` | 1 | 406 | 633 | 54 / 56 / 58 | No |
| Multi-buffer hashing, `372a712` | 2 | 430 | 422 | 4 / 2 / -5 | Yes |
| A busy worker's sleep and held repairs, `9914ac8` and `5e36dc1` | 2 | 422 | 486 | 17 / 11 / 16 | No |
| Of those, the sleep | 2 | 429 | 486 | 13 / 13 / 9 | No |
| Of those, the held repairs | 2 | 422 | 429 | 4 / -2 / 6 | Yes |
| Ticks, bursts and prefetching of peers, `864838c` | 3 | 490 | 613 | 26 / 18 / 13 | No |
| Of those, the bursts | 3 | 511 | 613 | 8 / 20 / 14 | Yes |
| Of those, the prefetching | 3 | 546 | 613 | 3 / 12 / 5 | Yes |
| Insertion in runs and prefetching of packets, `3e490ca` | 4 | 576 | 528 | 1 / -15 / 2 | Yes |
| [Bundles](media-bundles.md) and the seven commits before them, on `mixed-payloads` | 5 | 58 | 224 | 309 / 286 / 276 | No |
| The same commits, on `edge-density` | 5 | 664 | 673 | 4 / 1 / 1 | Yes |
| The 33 commits from `c361d76` to `364b948`, on `edge-density` | 7 | 643 | 726 | -1 / 13 / 8 | Yes |
| Of those, the 4 ms wake-up interval | 8 | 629 | 659 | 10 / 2 / 4 | No |

- An edge went from 16–18% of the roofline to 24–26% in 20 s runs, and reaches 25–33% at full length (`364b948`, six runs,
  median 28%). **The target of 70% is not met.**
- The sleep, whose gain was lost in the noise on a busy machine, is the larger part of the early gain.
- Hashing, held repairs and `3e490ca` show no gain for edges on this scenario, which has only 16 feeds and 0.1% access loss.
  A single profile with 64 feeds had suggested 7% for the prefetching of packets.
- The prefetching of peers won every round, but the roofline was 9 to 11% lower beside the build without it. Its gain is
  unproven. The same doubt applies to the third round of the bursts.
- The host was contended in the first round of series 7. In the other two, `364b948` gained 6 and 17% on `mixed-payloads`
  and 5 and 2% on `no-gro`, and lost 3 and 2% on `lossy` and 6% twice on `hot-feed`. On `edge-density` and `hot-feed` the
  roofline moved further in the same direction, so neither difference is proven.
- The 4 ms wake-up interval gains 5% per edge core, and saves 10% of the gateways' CPU time. The largest release error of a run
  rises from 3.9–4.1 ms to 4.2–5.7 ms.

## Series 9: zero-copy sends and shared standbys

The 20 commits from `693af95` to `0a28f13` add [zero-copy sends with tag lists](zero-copy.md), and the shared standbys and the changes to the
load generator of [slow-host.md](slow-host.md). The series times them together.

| Case | `693af95` | `0a28f13` | Gain in each round, % | Ranges overlap |
|---|---|---|---|---|
| `edge-density` | 662 | 795 | 183 / 19 / 20 | Only with the first round |
| `lossy` | 521 | 738 | 0 / 23 / 42 | Only with the first round |
| `hot-feed` | 647 | 858 | 170 / 25 / 31 | No |
| `no-gro` | 201 | 200 | 39 / -9 / -1 | Yes |
| `mixed-payloads` | 206 | 233 | 91 / -7 / 13 | Yes |
| `peak-load` | 279 | 625 | 255 / 64 / 127 | No |
| `final-match` | 170 | 403 | 100 / 27 / 147 | Only with the first round |

- The host favoured `0a28f13`: its vCPUs waited 291 / 10 / 5 s, against 1,760 / 6 / 174 s for `693af95`. Only the second round was
  quiet for both, so its gains are the best estimate, and most of the medians overstate them.
- `no-gro` and `mixed-payloads` show no gain, and lost 9 and 7% in that round.
- `0a28f13` missed no packet of `peak-load`, and admitted 6,362 to 7,019 requests, against 1,506 to 4,079.
- The load generator is not cheaper everywhere. It used 10% less CPU time on `final-match` in the second round, but 13 and 11% more on
  `edge-density` in the second and third, and 20 and 5% more on `no-gro`. The cause was not examined.
- In total, `edge-density` went from 406 for the [baseline](baseline.md) in series 1 to 795, or 1.96 times as many, and from 16–18% of the
  roofline to 32–38%. **The target of 70% is not met.** The two series had different guests and labs, and the 20 s runs of series 1
  give lower densities, so this factor is no paired measurement and probably too high. The baseline's own 312 is for `tournament.toml`,
  which series 9 did not run.

## All runs

Rounds are separated by `/`; a single value holds for all three. Packets checked are the sum of the three runs.

| Series | Case | Build | Per edge core | Per relay core | Roofline | Admitted | Missed | Packets checked | Runs passed |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `edge-density`, 20 s | Baseline, `f922ff2` | 402 / 406 / 424 | 355 / 363 / 380 | 2,515 / 2,317 / 2,590 | 3,000 | 0 | 401,747,385 | 3 |
| 1 | `edge-density`, 20 s | `1462b34` | 620 / 633 / 670 | 541 / 553 / 587 | 2,434 / 2,601 / 2,618 | 3,000 | 0 | 399,949,988 | 3 |
| 2 | `edge-density`, 20 s | `372a712`, OpenSSL only | 381 / 430 / 444 | 330 / 383 / 394 | 2,155 / 2,339 / 2,302 | 3,000 | 0 | 387,855,721 | 3 |
| 2 | `edge-density`, 20 s | `372a712` | 397 / 439 / 422 | 352 / 390 / 376 | 2,185 / 2,456 / 2,557 | 3,000 | 0 | 390,908,169 | 3 |
| 2 | `edge-density`, 20 s | `5e36dc1`, no sleep | 412 / 429 / 448 | 366 / 382 / 399 | 2,398 / 2,458 / 2,599 | 3,000 | 432 / 0 / 0 | 390,900,220 | 2 |
| 2 | `edge-density`, 20 s | `5e36dc1` | 465 / 486 / 490 | 411 / 430 / 434 | 2,443 / 2,509 / 2,424 | 3,000 | 2,016 / 0 / 0 | 393,533,411 | 2 |
| 3 | `edge-density`, 20 s | `4ab1e0d` | 490 / 520 / 477 | 433 / 468 / 428 | 2,253 / 2,062 / 2,084 | 3,000 / 3,000 / 2,999 | 0 | 399,545,632 | 2 |
| 3 | `edge-density`, 20 s | `864838c` | 616 / 613 / 541 | 544 / 542 / 476 | 2,558 / 2,244 / 2,099 | 3,000 | 0 | 401,030,814 | 3 |
| 3 | `edge-density`, 20 s | `864838c`, no bursts | 569 / 511 / 473 | 507 / 458 / 423 | 2,497 / 2,301 / 1,708 | 3,000 | 0 | 401,697,126 | 3 |
| 3 | `edge-density`, 20 s | `864838c`, no prefetching | 596 / 546 / 516 | 529 / 481 / 455 | 2,337 / 1,991 / 1,893 | 3,000 | 0 | 401,007,177 | 3 |
| 4 | `edge-density`, 20 s | `888d5b2` | 581 / 576 / 516 | 506 / 510 / 459 | 2,117 / 2,172 / 1,957 | 3,000 | 0 | 402,391,326 | 3 |
| 4 | `edge-density`, 20 s | `3e490ca` | 584 / 490 / 528 | 517 / 440 / 470 | 2,455 / 2,219 / 1,777 | 3,000 | 0 | 402,563,159 | 3 |
| 5 | `edge-density` | `939a1ac` | 649 / 714 / 664 | 569 / 632 / 588 | 2,372 / 2,577 / 2,291 | 3,000 | 0 | 606,319,860 | 3 |
| 5 | `edge-density` | `2bd3697` | 672 / 719 / 673 | 594 / 635 / 596 | 2,343 / 2,474 / 2,174 | 3,000 / 3,000 / 2,999 | 0 | 607,274,405 | 2 |
| 5 | `lossy` | `939a1ac` | 560 / 609 / 581 | 501 / 545 / 521 | 2,148 / 2,436 / 2,243 | 2,832 / 2,992 / 2,943 | 0 | 596,455,428 | 0 |
| 5 | `lossy` | `2bd3697` | 593 / 572 / 582 | 529 / 512 / 519 | 2,368 / 2,479 / 2,593 | 2,906 / 2,884 / 2,951 | 0 | 595,576,842 | 0 |
| 5 | `hot-feed` | `939a1ac` | 677 / 741 / 711 | 643 / 704 / 677 | 1,997 / 2,511 / 2,220 | 2,912 / 3,000 / 2,936 | 0 | 680,953,211 | 1 |
| 5 | `hot-feed` | `2bd3697` | 715 / 709 / 728 | 686 / 677 / 693 | 2,642 / 2,350 / 2,411 | 2,999 / 3,000 / 2,997 | 0 | 687,987,807 | 1 |
| 5 | `no-gro` | `939a1ac` | 187 / 196 / 200 | 171 / 179 / 183 | 311 / 360 / 532 | 1,000 | 0 | 206,644,353 | 3 |
| 5 | `no-gro` | `2bd3697` | 208 / 201 / 201 | 191 / 185 / 184 | 367 / 348 / 331 | 1,000 | 0 | 206,644,353 | 3 |
| 5 | `mixed-payloads` | `939a1ac` | 56 / 58 / 59 | 46 / 47 / 48 | 2,356 / 2,314 / 2,474 | 300 | 0 | 109,044,864 | 3 |
| 5 | `mixed-payloads` | `2bd3697` | 229 / 224 / 222 | 152 / 148 / 148 | 2,356 / 2,243 / 2,102 | 300 | 0 | 109,044,864 | 3 |
| 5 | `peak-load` | `939a1ac` | 341 / 408 / 399 | 205 / 271 / 263 | 2,362 / 2,560 / 2,351 | 3,634 / 4,063 / 3,803 | 35,661,309 / 175,063 / 20,925 | 1,339,229,486 | 0 |
| 5 | `peak-load` | `2bd3697` | 356 / 286 / 313 | 221 / 162 / 183 | 2,314 / 2,274 / 2,265 | 4,090 / 3,497 / 3,986 | 65,499,273 / 116,753,965 / 125,495,732 | 1,352,345,529 | 0 |
| 5 | `thousand-nodes` | `939a1ac` | 7 / 8 / 8 | 5 / 5 / 5 | 2,465 / 2,364 / 2,353 | 14,917 / 15,000 / 15,000 | 19,264,084 / 17,747,692 / 18,786,808 | 94,006,618 | 0 |
| 5 | `thousand-nodes` | `2bd3697` | 22 / 21 / 20 | 18 / 16 / 16 | 2,458 / 2,164 / 2,328 | 15,000 | 0 | 94,007,600 | 3 |
| 6 | `peak-load` | `939a1ac` | 264 / 347 / 392 | 139 / 207 / 256 | 2,138 / 2,167 / 2,063 | 3,441 / 3,785 / 3,822 | 126,422,014 / 53,688,486 / 0 | 1,290,017,351 | 0 |
| 6 | `peak-load` | `58e83d1` | 314 / 356 / 300 | 191 / 239 / 179 | 2,390 / 2,176 / 2,753 | 4,016 / 3,770 / 3,615 | 92,859,902 / 219,580 / 79,057,183 | 1,332,138,317 | 0 |
| 7 | `edge-density` | `c361d76` | 497 / 643 / 684 | 397 / 566 / 605 | 1,975 / 1,813 / 2,325 | 1,814 / 3,000 / 3,000 | 393,677 / 0 / 0 | 560,751,290 | 2 |
| 7 | `edge-density` | `364b948` | 493 / 726 / 739 | 410 / 642 / 654 | 1,786 / 2,424 / 2,653 | 1,978 / 3,000 / 3,000 | 1,416,036 / 0 / 0 | 572,223,495 | 2 |
| 7 | `lossy` | `c361d76` | 457 / 672 / 586 | 375 / 601 / 523 | 1,806 / 2,026 / 2,384 | 1,752 / 3,000 / 3,000 | 112,046 / 0 / 0 | 555,406,509 | 2 |
| 7 | `lossy` | `364b948` | 409 / 649 / 576 | 348 / 581 / 518 | 2,476 / 2,452 / 2,078 | 2,672 / 3,000 / 3,000 | 33,789,129 / 0 / 0 | 597,297,864 | 2 |
| 7 | `hot-feed` | `c361d76` | 588 / 798 / 766 | 544 / 760 / 729 | 1,955 / 2,794 / 2,463 | 2,636 / 3,000 / 3,000 | 178,468 / 0 / 0 | 669,995,930 | 2 |
| 7 | `hot-feed` | `364b948` | 385 / 748 / 723 | 330 / 717 / 693 | 1,838 / 2,535 / 2,092 | 2,348 / 3,000 / 3,000 | 46,424,594 / 0 / 0 | 652,433,260 | 2 |
| 7 | `no-gro` | `c361d76` | 152 / 201 / 204 | 138 / 185 / 188 | 270 / 421 / 372 | 1,000 | 1,105,302 / 0 / 0 | 206,471,006 | 2 |
| 7 | `no-gro` | `364b948` | 190 / 212 / 208 | 176 / 195 / 191 | 265 / 410 / 330 | 1,000 | 0 | 206,644,353 | 3 |
| 7 | `mixed-payloads` | `c361d76` | 139 / 204 / 201 | 90 / 138 / 136 | 1,704 / 2,333 / 2,501 | 300 | 461,255 / 0 / 0 | 109,044,864 | 2 |
| 7 | `mixed-payloads` | `364b948` | 96 / 216 / 236 | 64 / 148 / 161 | 1,696 / 2,204 / 1,993 | 300 | 5,144,009 / 0 / 0 | 108,941,897 | 2 |
| 7 | `peak-load` | `c361d76` | 142 / 281 / 284 | 59 / 173 / 174 | 1,943 / 2,140 / 2,107 | 1,459 / 3,865 / 3,906 | 124,897,917 / 106,958,664 / 114,286,007 | 1,109,173,131 | 0 |
| 7 | `peak-load` | `364b948` | 309 / 295 / 313 | 202 / 195 / 206 | 2,135 / 2,276 / 2,279 | 3,424 / 3,431 / 3,162 | 69,048,044 / 39,491,642 / 27,441,254 | 1,222,497,910 | 0 |
| 7 | `final-match` | `c361d76` | 73 / 159 / 163 | 39 / 89 / 89 | 2,199 / 2,447 / 1,608 | 1,480 / 2,490 / 2,487 | 90,942,600 / 82,154,074 / 86,129,606 | 536,015,439 | 0 |
| 7 | `final-match` | `364b948` | 199 / 226 / 181 | 121 / 135 / 105 | 2,668 / 2,036 / 2,263 | 2,500 / 2,499 / 2,472 | 58,255,522 / 29,385,964 / 64,863,250 | 594,989,987 | 0 |
| 8 | `edge-density` | `364b948`, 1 ms interval | 608 / 629 / 632 | 537 / 559 / 562 | 2,418 / 2,324 / 2,395 | 3,000 | 0 | 611,845,426 | 3 |
| 8 | `edge-density` | `364b948` | 669 / 642 / 659 | 597 / 571 / 588 | 2,381 / 1,953 / 2,626 | 3,000 | 0 | 616,703,809 | 3 |
| 9 | `edge-density` | `693af95` | 204 / 700 / 662 | 134 / 622 / 589 | 1,177 / 2,206 / 2,562 | 1,146 / 3,000 / 3,000 | 21,904,045 / 0 / 0 | 489,997,236 | 2 |
| 9 | `edge-density` | `0a28f13` | 577 / 833 / 795 | 493 / 731 / 695 | 1,802 / 2,168 / 2,221 | 3,000 | 20,355 / 0 / 0 | 607,707,401 | 2 |
| 9 | `lossy` | `693af95` | 364 / 607 / 521 | 316 / 548 / 468 | 1,347 / 2,396 / 2,479 | 2,398 / 3,000 / 3,000 | 4,514,295 / 0 / 0 | 569,242,325 | 2 |
| 9 | `lossy` | `0a28f13` | 363 / 749 / 738 | 276 / 664 / 656 | 1,100 / 2,518 / 2,171 | 1,760 / 3,000 / 3,000 | 33,700,658 / 0 / 0 | 574,290,224 | 2 |
| 9 | `hot-feed` | `693af95` | 318 / 695 / 647 | 288 / 667 / 621 | 1,504 / 2,213 / 2,319 | 2,723 / 3,000 / 3,000 | 79,329,496 / 0 / 0 | 683,003,908 | 2 |
| 9 | `hot-feed` | `0a28f13` | 858 / 871 / 847 | 810 / 831 / 808 | 1,852 / 2,516 / 2,191 | 3,000 | 0 | 707,434,725 | 3 |
| 9 | `no-gro` | `693af95` | 145 / 201 / 202 | 132 / 185 / 187 | 206 / 401 / 345 | 1,000 | 144,790 / 0 / 0 | 206,639,881 | 2 |
| 9 | `no-gro` | `0a28f13` | 202 / 183 / 200 | 186 / 170 / 186 | 364 / 371 / 319 | 1,000 | 0 | 206,644,353 | 3 |
| 9 | `mixed-payloads` | `693af95` | 126 / 227 / 206 | 86 / 156 / 142 | 1,202 / 2,388 / 2,196 | 300 | 92,398 / 0 / 0 | 109,044,864 | 2 |
| 9 | `mixed-payloads` | `0a28f13` | 241 / 211 / 233 | 164 / 144 / 159 | 2,535 / 2,207 / 2,365 | 300 | 0 | 109,044,864 | 3 |
| 9 | `peak-load` | `693af95` | 176 / 372 / 279 | 95 / 260 / 179 | 1,033 / 2,395 / 2,044 | 1,506 / 4,079 / 2,703 | 46,595,858 / 4,120,072 / 18,459,202 | 1,048,956,193 | 0 |
| 9 | `peak-load` | `0a28f13` | 625 / 610 / 634 | 438 / 432 / 457 | 2,286 / 1,793 / 2,016 | 7,019 / 6,362 / 6,872 | 0 | 1,891,165,212 | 0 |
| 9 | `final-match` | `693af95` | 86 / 318 / 170 | 46 / 193 / 97 | 1,350 / 2,115 / 2,010 | 1,477 / 2,500 / 2,452 | 73,781,988 / 1,677 / 73,950,964 | 530,799,390 | 0 |
| 9 | `final-match` | `0a28f13` | 172 / 403 / 420 | 95 / 243 / 256 | 2,249 / 2,396 / 2,337 | 1,492 / 2,500 / 2,500 | 22,832,963 / 0 / 0 | 533,862,287 | 1 |

## Failed runs

- `peak-load` exhausts this guest, and admits about half of its 7,500 requests. Series 5 suggested a regression, but in
  series 6 the older commit alone ranged from 0 to 126 million missed packets. Three rounds cannot rank these commits.
- The first run of `939a1ac` in series 6 also released a packet 30 ms early. Its vCPUs waited 53 s in all for the host,
  against 1 to 10 s in the other five. The third run reported `untrue_refusal`.
- The failed runs of `edge-density`, `lossy` and `hot-feed` in series 3 and 5 missed nothing, but did not admit 1 to 168 of
  3,000 requests. The cause was not examined. In the second and third rounds of series 7, these cases admitted all.
- The cause of the misses of `5e36dc1` was not examined either. The vCPUs waited 8 s for the host during those two runs,
  against less than 0.5 s in its other rounds.
- In the first round of series 7, the vCPUs waited 2,697 s (`c361d76`) and 1,531 s (`364b948`) for the host, against 25 to
  103 s in the other rounds, and stalls reached 261 ms. Of its 14 runs, 13 missed packets.
- `peak-load` failed in every round of series 7. In the second and third, `364b948` missed 10 and 7% of the packets, against
  24 and 25% for `c361d76`, but admitted 11 and 19% fewer requests. Its third run also released a packet 26 ms late, with a
  longest stall of 24 ms.
- `final-match` failed in every round too. In the second and third, `364b948` missed 15 and 33% of the packets, against 41 and
  43%, and 1 to 28 of 2,500 requests were not admitted. In those rounds `c361d76` had release errors of up to 36 and 42 ms, and
  `364b948` of 12 and 21 ms. The backbone overhead, whose limit is 1.3, was 1.54 / 1.50 / 1.55 for `c361d76` and
  1.55 / 1.37 / 1.47 for `364b948`.
- In the first round of series 9, `693af95` missed packets in all seven cases, with stalls of 33 to 226 ms. `0a28f13` did so in
  `edge-density`, `lossy` and `final-match`, with stalls of 36, 197 and 61 ms. Its largest release error in `lossy` was 273 ms, which
  exceeds the longest stall; that of `693af95` was 54 ms, in `no-gro`. The cause was not examined.
- `peak-load` failed in every round of series 9, for `0a28f13` only because 481 to 1,138 of 7,500 requests were not admitted.
- `final-match` passed once in series 9, in the third round of `0a28f13`. In the second, that build missed nothing, but reported `save_lag`:
  packets of at least three feeds, stamped at about 24 s, took over 5 s to be saved. The longest stall was 7 ms, and the cause was not
  examined. In the first, its backbone overhead was 1.94. `693af95` missed packets in every round, with overheads of 1.36 and 1.52 in
  the first and third.
