package tessera.core.driver.program;

import tessera.core.job.RoundCommand;
import tessera.core.job.RoundReport;

/** What a program asks of its epoch, once it has caught up with its history. */
public interface Rounds {
  int partitions();

  /** A size that loading an input settled. */
  long count(int input, String name);

  /** An end for the names of a round's output files, which no other round or attempt has. */
  String nextPartSuffix();

  /** Where output files are staged; empty if the job has no output. */
  String staging();

  /** Runs a round, with waiting outside requests if it is one of serving. */
  RoundReport.Outcome run(RoundCommand command);

  /** The round has reached its barrier, and this is where a checkpoint of it would stand. */
  void reached(long round, boolean numbered, History history);

  void note(String message);

  void expectRounds(long rounds);
}
