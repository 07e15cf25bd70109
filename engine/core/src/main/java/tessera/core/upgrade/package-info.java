/**
 * Converts what releases have stored, once: the metadata store when a leader first takes it over,
 * and a backup's manifest when it is opened. No other package of the core names a release.
 *
 * <table>
 *   <caption>The stored formats that are read</caption>
 *   <tr><th>Format<th>Written by
 *   <tr><td>5<td>0.1.0, builds ab46c19e and 13fc7636
 *   <tr><td>8<td>0.1.0, build 05501d78
 *   <tr><td>9<td>0.2.0, build 356f5e24
 *   <tr><td>10<td>0.3.0, build 8e82dd9b
 *   <tr><td>11<td>0.4.0, build 20e4c8be
 *   <tr><td>12<td>0.5.0
 * </table>
 *
 * <p>A field that was only added needs no code here: see {@link tessera.protocol.Since}.
 */
package tessera.core.upgrade;
