# A rebuild undid an evacuation that had given no warning

Found by a separate model run that tested the map.

An evacuation finds its unsaved detaches by their deposed attachments, and a running gateway with no guest had those struck out at once. They now stay until the volume's record is saved, which also serves a repeat at another manager.
While the drives are dark, such an attachment is therefore listed for longer. The test is `answers::an_evacuation_says_that_it_is_unsaved_although_its_gateway_has_no_guest`.
