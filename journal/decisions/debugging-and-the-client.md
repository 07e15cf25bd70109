# A debugger for jobs, and a client inside Spark

Date: 2027-01-05. Status: standing.

A new user found that no debugger worked, and that the Java client failed inside Spark 3.5. None of the choices below was timed.

**Debugging.** An agent in `TESSERA_JAVA_OPTS` gave every JVM the same port, and a process that stood at a breakpoint was killed after 3 s of silence.

- Run the driver and the executor in one JVM, for one port. That needs a second launcher, whose processes cannot be killed or measured. Not built.
- Run the whole cluster in one JVM, so that a pause stops every timeout. ZooKeeper's session would still expire by the clock. Not built.
- Chosen: keep the real processes, on one worker. The driver and the executor each get an agent on a port of the system's choice, and their nodes neither keep
  spare processes nor kill silent ones. The leader already leaves a silent executor to its worker. The cost is two ports. Only the executor waits, since
  the program cannot begin without it.

**Spark.** Spark 3.5 and 4.0 have Netty 4.1 first on the class path, and the client needs 4.2. A client on the JDK's sockets would be a second transport to
keep correct. Shading needs no code: the jar with the classifier `all` has a relocated Netty without its native libraries, and uses the JDK's TLS.
The suite runs that jar on Java 17. The test in real Spark downloads it, and so runs only with `TESSERA_TEST_SPARK=1`.

**The API.** `Client` has only what an application calls. Tessera's own commands need the protocol's messages, and use its subclass `ProtocolClient`.
Inputs are all declared as `KIND.declare(tables, name, source)`, which graphs and published tables already were.
