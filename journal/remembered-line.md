# A controller around a remembered line

## The problem

The [second controller](rate-control.md) had twelve states, and five more files guessed whether congestion was a shared link's. It found its line anew in each download, often through a link that hid it.

## What was built

One estimator owns the beliefs, and there are seven states. The part of loss and queue that [edges put down to links](common-loss.md) is taken out of the samples, and conclusions from before that word are taken back.
A download stores what it found for each network. The next starts on a part of that rate, to see whether another download fills the line, and then takes the whole.
