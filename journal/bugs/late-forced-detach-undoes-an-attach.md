# A late forced detach undid an attach that had found nothing to change

Found by a separate model run that tested the first fixes for late requests.

Such an attach raised a [bar](cancelled-delete-purges-anyway.md), which a detach did not read. Detaches and forced attaches now do, and an export likewise bars its snapshot's delete. An evacuation does not: it says that the host is dead, whoever has asked for it since.
The test is `destruction::a_request_that_finds_nothing_to_change_still_stops_earlier_ones`.

A repeated export that marks the export as shared does change the map, so it first raised no bar. The test found that when the two changes met, and it now raises one.
