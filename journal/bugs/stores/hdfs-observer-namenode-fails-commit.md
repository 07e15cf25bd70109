# A lagging Observer NameNode failed commits

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it. Where the site's settings send reads to an observer, one process did not see what another had
just written (`hdfs-observer-namenode-fails-commit`). Hadoop keeps a client consistent only with its own writes.

Tessera now replaces Hadoop's two providers for observers with their plain counterparts, and has any other provider synchronise before each
read. `HadoopSettingsTest` shows it. The cost is that Tessera's reads of metadata load the active NameNode. The failures that were seen were
loud. A job that started just after its input was written could also have missed the last files.
