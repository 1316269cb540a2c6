/** Commands that show, measure and check Insitu. */
package dev.insitu.cli.lab;
