/** The promise checker. */
package dev.tern.check;
