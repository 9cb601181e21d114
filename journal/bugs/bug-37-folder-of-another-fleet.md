# Bug 37: an admin's folder from another fleet held a sound one

The tester of the operator's commands made a new fleet, and had `issue-admin` write into the folder that an admin had for the old one. It gave new credentials to the old record, whose marks the new fleet lacked.

`issue-admin` compared only the holder's name. It now compares the authorities too, and so does `restore --record`. Clearing the old record was rejected, as the old fleet may still need it.

Test: `records::an_admins_folder_of_another_fleet_is_refused`.
