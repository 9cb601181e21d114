# Catching up by unicast below a narrow link

## The problem

`congested-minority-breaks-promise-3` exited 3: 7 of 90 consoles had not finished 58 s after their link recovered. All had slow lines and 88% or
more of the object. They were chasing their gaps one timed join after another, on a link that was nearly empty. On steady narrow links
too, lines idled while blocks came round, and the link was a third idle.

## Options

An [earlier try](tiers.md#filling-the-rest-by-unicast) made the last blocks cheaper. A whole crowd then ordered them at once, and waited.
The rule that won starts earlier, orders little at a time, and is only for consoles that are late.

Figures are from `examples/shared_link` in `tidecast-sim`: the worst console's stretch as a mean over 4 or 8 seeds, which moves by about 0.1
between builds that should not differ. Those marked p99 are single runs in the lab.

| Choice | Result |
|---|---|
| Which blocks: the last step's, or **small gaps first** | 1.54 and 1.49 on `metro`, against 1.78 with none. The difference between the two is within the noise |
| Order what the idle line carries | `dozen-titles` got a p99 of 1.80, against 1.42 with none. Orders of a dozen blocks waited for seconds on a full link |
| **Order no more than the link has just delivered** | 1.33, together with the expected crowd of [tiers](tiers.md#the-first-of-a-crowd) |
| Late by **10%**, or by 25 to 30% | The higher bar is about 0.1 better on `halved`, with two thirds of the unicast. But it is above all that `narrow-links` has to gain |
| For any title on a narrow link | A title that its operator had limited to one channel went mostly by unicast. The link must now be why the channels are few |

It costs 0.7% of the bytes by unicast in `narrow-links`, about 1.2% in `dozen-titles`, and 5 to 7% for the consoles below a link that has fallen.
A console whose links are wide and were never cut is not affected.

## Wrong guesses

- **That spare room by the map is safe to fill.** On a link that had slowed unnoticed, and whose channels still fitted, catching up overflowed it. The worst
  console went from 1.30 to 2.1. That can still happen below a narrow link.
- **That lateness can go by the present budget.** A console that had backed off to 56% seemed less late for it, and idled through its last gaps.
