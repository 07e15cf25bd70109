/** Personalised PageRank, written as a user would write it: on the public API alone. */
package org.example;
