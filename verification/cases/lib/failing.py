"""A job that fails after it has saved a line of output, and so keeps its claim."""

from lib.serving.ops import WORK, cannot, jar

SOURCE = """
import java.nio.file.*;
import java.util.concurrent.locks.LockSupport;
import tessera.api.*;
public class Failing implements Job {
  public Program declare(Tables tables, Options options) {
    Output output = tables.output();
    var write = tables.kernel("write", partition -> partition.of(output).add("line").endLine());
    var idle = tables.kernel("idle", partition -> LockSupport.parkNanos(500_000_000L));
    var check = tables.kernel("check", partition -> {
      if (Files.exists(Path.of("%s/broken"))) throw new IllegalStateException("broken");
    });
    return controller -> {
      controller.round(write);
      for (int i = 0; i < 8; i++) controller.round(idle);
      controller.round(check);
    };
  }
}
"""


def fail(cluster, name, *options):
    (WORK / "broken").touch()
    run = cluster("run", "--jar", jar("Failing", SOURCE % WORK), "Failing", "--name", name, "--checkpoint-every", 1, *options, check=False)
    run.returncode == 1 or cannot("the job did not fail")
    (WORK / "broken").unlink()
