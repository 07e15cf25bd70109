package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.cli.Command.eventually;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DebugIT {
  @TempDir Path work;

  @Test
  void theJobWaitsForADebuggerAndThenFinishes() throws Exception {
    Command run =
        Command.start(
            work,
            "run",
            "pagerank",
            "--debug",
            "--iterations=2",
            "--input=generated:web?links=1K&seed=1",
            "--output=out");
    eventually().until(() -> run.err().contains("wait for a debugger at localhost:"));
    AttachingConnector connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(each -> each.transport().name().equals("dt_socket"))
            .findFirst()
            .orElseThrow();
    var arguments = connector.defaultArguments();
    Objects.requireNonNull(arguments.get("hostname")).setValue("127.0.0.1");
    Objects.requireNonNull(arguments.get("port"))
        .setValue(run.err().replaceFirst("(?s).*?localhost:(\\d+).*", "$1"));

    VirtualMachine executor = connector.attach(arguments);
    assertThat(executor.allThreads()).allMatch(thread -> thread.isSuspended());
    executor.dispose();

    run.succeeds();
    assertThat(work.resolve("out/_SUCCESS")).exists();
  }

  @Test
  void anAgentForEveryProcessIsRefused() {
    String agent = "TESSERA_JAVA_OPTS=-agentlib:jdwp=transport=dt_socket,server=y";
    Command run =
        Command.startProgram(
            work, List.of("env", agent, "bash", Command.HOME + "/tessera", "run", "pagerank"));
    assertThat(run.exitsWith(2).err()).contains("--debug");
  }
}
