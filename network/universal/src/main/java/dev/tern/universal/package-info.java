/** Universal rules, their spans, and their translation for one switch. */
package dev.tern.universal;
