package tessera.simulation.planted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SourcePatchTest {
  private static final SourcePatch PATCH = new SourcePatch("anySent |= sent;", "anySent = sent;");

  @Test
  void layoutAndCommentsDoNotMatter() {
    assertThat(patched("/* anySent |= sent; */ anySent\n  |= sent ;"))
        .containsExactly("/* anySent |= sent; */ anySent = sent;");
  }

  @Test
  void renamedIdentifierIsAlsoRenamedInTheReplacement() {
    assertThat(patched("{ busy |= sent; }")).containsExactly("{ busy = sent; }");
  }

  @Test
  void exactMatchIsPreferredToARenamedOne() {
    assertThat(patched("busy |= sent; anySent |= sent;"))
        .containsExactly("busy |= sent; anySent = sent;");
  }

  @Test
  void equallyCloseMatchesAreAllReported() {
    assertThat(patched("busy |= sent; idle |= sent;")).hasSize(2);
  }

  @Test
  void unrelatedCodeOfTheSameShapeDoesNotMatch() {
    assertThat(patched("flags |= bit; anySent &= sent; anySent |= true; sent |= sent;")).isEmpty();
  }

  private static List<String> patched(String source) {
    return SourcePatch.closest(PATCH.matchesIn(source)).stream()
        .map(SourcePatch.Match::patchedSource)
        .toList();
  }
}
