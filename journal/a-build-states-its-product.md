# A build states its product

## The problem

An update deletes the old build's files, so it must know that the old build is the same game. Nothing recorded that. Consoles guessed it from words and digits in names, from paths and from shared bytes, in 358 lines, and `publish` had a second grammar of names to pick its bases. Of 313 bugs after 0.5, 37 were about which game, whose file or which studio. [Bug 1265](bugs/bug-1265-what-a-console-cannot-know-of-a-folder.md) shows two histories that give the same inputs and need opposite answers, and [bug 1420](bugs/bug-1420-another-fleets-branch-deleted-the-game.md) deleted a game with exit 0. No rule could work, so the inputs had to change.

## The design

`publish` needs a product, which goes in the index and in the folder's record. If both builds have one, equality decides, before any download. Everything else here is about the builds and folders that have none.

### Whose product it is

Two studios can both say `game`, so a product is `STUDIO/NAME`.

| Option | Why not, or why |
|---|---|
| Qualify it by the fleet's authority | One game at two providers would be two, and a mirror has no fleet |
| A random ID that the studio keeps | It is one more file to lose, and a launcher's author can't type it |
| The first word of the build's name | It is a guess again, and `alpha` and `v1` would be two studios |
| The studio that owns the build's name | Chosen. It is text, so it is the same everywhere |

An operator may publish a game first and issue its studio later. A strict rule would then turn `game` into `kestrel/game`, and strand every player. So a bare name keeps meaning the product of that name which the studio's builds already have. Edges let a studio state only its own products and those.

### Where the fleet keeps it

The first plan was a field in the title and a new edit for every publish. But the history already keeps each index's bytes, and they return with a lost publish after a fork. So edges read the product from those bytes. A publish then needs no new format and works during a rolling upgrade, and there is no second copy to disagree with the index. Only `set-product` needs the new format.

### How a console learns of an older build

An index never changes, so an older build's product must come some other way.

| Option | Why not, or why |
|---|---|
| List the old builds in each new index | It fails if the product is given after that publish, between two old builds, and past 16 builds |
| A small title beside the build, like a preview | A name never changes its bytes, so a slip would be for ever. It goes with a withdrawal, and players often have a withdrawn build. Each absent one costs a wait of 2 s |
| Look up the installed build's own index | That fails once it is withdrawn, and under a token for the branch alone |
| Send every old build's hash with the offer | Every console pays for it for ever |
| Ask the edge about the one build that is installed | Chosen. It costs one more connection, and only for an older folder |

The console names a part of its build. A part's name has 64 bits of its hash, so the same name at another fleet does not match.

### The default for someone who only upgrades

The plain rule would refuse every older folder until its launcher states a product. But the history has one more statement: a branch that has named the installed build vouches for it. The first version looked only at the builds that the branch still has. That would strand just the players of a build that was rolled back, so the fleet remembers those too.

A branch of older builds may move to any product, and stays within it from then on. To refuse that move until `set-product` is run would stop every studio's first release.

A provider may still run 0.6 when a launcher is upgraded ([bug 1422](bugs/bug-1422-new-console-at-an-old-fleet.md)). There the folder's own note of its branch counts, if that fleet has the very build.

### The record

It is `.tidecast/installed`, inside the folder, so a copy or a move takes it along. Version 0.6 already looked there first, so a folder that goes back to 0.6 does not end up with two records.

A record for each product was rejected, since an update deletes names of 16 bytes there. The cost is that an add-on which is copied over a game replaces the game's record. So a folder is also adopted if it has every byte of a version that shares no file with the recorded build.

The work folder used to go after each update, and now it stays. One that root made would have shut the player out, so it takes the owner and the sharing of the game's folder.

## Wrong guesses

- I first removed the label, an extended attribute, to leave one record. Then one bad sector in the record stopped a rollback, because an older index can't list a later build. The label is back, but it outlives the files, so it only names a build whose every byte is then checked.
- A folder with no record was first adopted if it was more like a version than like anything else. Two games of one engine pass that test. It must now have every byte.
- A move of a branch first gave its product to all of the branch's older builds, to spare studios a command. That was a guess again ([bug 1421](bugs/bug-1421-a-move-gave-another-game-the-product.md)).
- A folder first trusted any product in its record. But one slip, such as a mistyped `set-product`, would then be written into every player's folder, and outlast its correction. Only a product from the build's own index is final, and for any other the console asks the fleet again.
- An update ended by removing the work folder if it was empty. With the record there, that try failed for a user who may only read the game.
- Patches and `earlier` in old indexes look like statements, and are not: 0.6 chose them by name. A new index drops the inherited patches that lead outside its product.
- A launcher's word, and a branch's past, first counted for any older folder. Neither is about the folder ([bug 1700](bugs/bug-1700-words-that-were-not-about-the-folder.md)).

## What is left

`publish` still has 0.5's rule for picking bases by name, but only to search for a lost index of 0.5, whose hash then proves the answer.
