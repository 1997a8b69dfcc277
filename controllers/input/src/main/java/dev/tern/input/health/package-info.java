/** What this member knows of its own health, and of the other controllers' and the switches'. */
package dev.tern.input.health;
