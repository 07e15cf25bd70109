# The client's single jar lacked SLF4J

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** Outside Spark, `Client.connect` threw `NoClassDefFoundError`.

**Cause.** Only Netty was included.

**Fix.** SLF4J is included too.

**Test.** `Java17ClientIT`, not run without the fix.

**Cost.** None.
