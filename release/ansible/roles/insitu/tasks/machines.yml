- name: Require the deployment's folder
  ansible.builtin.assert:
    that: insitu_deployment is defined and (insitu_folder ~ '/deployment.json') is file
    fail_msg: Give the folder that `insitu deploy` wrote, as in -e insitu_deployment=karst
    quiet: true

- name: List the nodes
  vars:
    comment: '("(?:\\.|[^"\\])*")|//.*'
    kept: '\1'
    file: "{{ lookup('file', insitu_folder ~ '/deployment.json') | regex_replace(comment, kept) | from_json }}"
    guarded: "{{ (insitu_folder ~ '/https-authority.pem') is file }}"
  ansible.builtin.set_fact:
    insitu_listed:
      scheme: "{{ 'https' if guarded else 'http' }}"
      token: "{{ lookup('file', insitu_folder ~ '/operator/read.token') if guarded else file.token }}"
      sites: "{{ file.sites | map(attribute='name') | list }}"
      nodes: >-
        {%- set nodes = [] -%}
        {%- for kind in ['sites', 'teams'] -%}{%- for group in file[kind] -%}{%- for node in group.members -%}
        {{ nodes.append({'name': node.name, 'http': node.http, 'machine': node.http.rsplit(':', 1)[0].strip('[]'),
                         'site': kind == 'sites', 'turn': loop.index0}) or '' }}
        {%- endfor -%}{%- endfor -%}{%- endfor -%}
        {{ nodes }}
  no_log: true

- name: Add each machine, with its nodes
  ansible.builtin.add_host:
    name: "{{ item.0 }}"
    groups: insitu
    insitu_nodes: "{{ item.1 }}"
  loop: "{{ insitu_listed.nodes | groupby('machine') | map('list') | list }}"
  loop_control: {label: "{{ item.0 }}"}
  changed_when: false
