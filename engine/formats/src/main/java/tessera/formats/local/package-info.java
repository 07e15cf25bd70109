/** Files on this machine's disks, or on a file system mounted on it. */
package tessera.formats.local;
