package tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class KubernetesManifestTest {
  @Test
  void startingAControllersPodLeavesItsFilesUntouched() {
    assertThat(Path.of("../integrations/deploy/helm/templates/_pod.tpl"))
        .content()
        .contains("fsGroupChangePolicy: OnRootMismatch")
        .containsPattern("seLinuxOptions: \\{ level: \"s0:c\\d+,c\\d+\" }");
  }

  @Test
  void controllerIsReadyOnlyWhileItVotes() {
    assertThat(Path.of("../integrations/deploy/helm/templates/controllers.yaml"))
        .content()
        .contains("initialDelaySeconds: 90")
        .containsPattern("readinessProbe:\\s+httpGet: \\{ path: /health/ready, port: dashboard }");
  }
}
