# Bug 133: a record of 0.3 brought back a lifted embargo with no word

The tester of the new record published under 0.3 with an embargo, released the title, upgraded and restored. The advice was to publish it with the old embargo. An old record's lifts cancel nothing, and the line that asks for a check appeared only once the title was listed, by which time a publish with that time had ended it.

That line now appears for a lost title too. To keep it from appearing for every release that was later put off, the order of the old files decides which lifts are mentioned. It still decides no ban: trusting it, as 0.3 did, was bug 24.

Test: `records::the_bans_in_a_record_of_0_3_come_back_whatever_the_order_of_its_files`.
