/**
 * Tests a job on Tessera's real core, in one JVM, with no processes, ports or files.
 *
 * {@snippet :
 * @ExtendWith(TesseraExtension.class)
 * class LabelsTest {
 *   @Test
 *   void aChainTakesItsLeastLabel(JobTester tester) {
 *     JobResult result =
 *         tester.file("links.txt", "1 2\n2 3\n").run(Labels::new, "--input", "links.txt");
 *
 *     assertEquals(List.of("1 1", "2 1", "3 1"), result.lines());
 *   }
 * }
 * }
 *
 * <p>Start at {@link tessera.testkit.JobTester}.
 */
package tessera.testkit;
